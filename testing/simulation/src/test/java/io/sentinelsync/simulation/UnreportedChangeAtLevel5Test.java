package io.sentinelsync.simulation;

/** The same changes without rounds, so that the stream's own catalog checks precede every answer. */
class UnreportedChangeAtLevel5Test extends UnreportedChangeTest {
    UnreportedChangeAtLevel5Test(long seed) {
        super(seed);
        simulation.hasFeatureLevel6 = false;
    }
}
