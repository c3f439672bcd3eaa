package io.sentinelsync.gateway.sync;

import static io.sentinelsync.gateway.sync.LookupRows.MAX_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.Operation;
import org.junit.jupiter.api.Test;

class LookupRowsTest {
    private final LookupRows rows = new LookupRows(true);

    @Test
    void appliesLimitOnlyToTheRowsThatRemain() {
        applyOperations(rows, Operation.Kind.PUT, MAX_ROW_COUNT + 1_000);
        assertThatThrownBy(() -> rows.getData("lookup")).hasMessageContaining("more than 100000 rows");

        applyOperations(rows, Operation.Kind.REMOVE, 1_000);

        assertThat(rows.getData("lookup").size()).isEqualTo(MAX_ROW_COUNT);
    }

    @Test
    void neverReturnsRowsAfterItHasDroppedOne() {
        applyOperations(rows, Operation.Kind.PUT, 3 * MAX_ROW_COUNT);
        var changes = new LookupRows(false);
        applyOperations(changes, Operation.Kind.REMOVE, 2 * MAX_ROW_COUNT);

        changes.mergeOlder(rows);

        assertThatThrownBy(() -> changes.getData("lookup")).hasMessageContaining("more than 100000 rows");
    }

    private static void applyOperations(LookupRows target, Operation.Kind kind, int count) {
        for (int index = 0; index < count; index++) {
            target.applyOperation(new Operation("lookup", 1, kind, 0, Bytes.fromUtf8("row-" + index), Bytes.EMPTY));
        }
    }
}
