import { readFileSync } from "node:fs";
import { join } from "node:path";

/** The fields of cluster.json that the example reads. */
export interface ClusterDescriptor {
  sourceUri: string;
  database: string;
  signingKey: string;
}

/** Reads the file that `sentinel-sync cluster up` wrote to `directory`. */
export function readClusterDescriptor(directory: string): ClusterDescriptor {
  return JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
}
