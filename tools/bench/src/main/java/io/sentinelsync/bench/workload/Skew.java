package io.sentinelsync.bench.workload;

/** How unevenly operations choose among owners or documents. Each model reads only its own parameters. */
public record Skew(
        Model model, double exponent, double keyFraction, double trafficFraction, double rotateEverySeconds) {
    public static final Skew UNIFORM = new Skew(Model.UNIFORM, 0, 0, 0, 0);

    /** The shape of the distribution. */
    public enum Model implements FormatName {
        UNIFORM,
        ZIPF,
        LATEST,
        HOTSPOT,
        SEQUENTIAL
    }
}
