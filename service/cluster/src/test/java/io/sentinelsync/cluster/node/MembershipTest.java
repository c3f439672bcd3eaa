package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final List<Member> founders = Stream.of("a", "b", "c")
            .map(name -> new Member(new NodeId(name), new Address(name, 1)))
            .toList();
    private MetadataView metadata = MetadataView.EMPTY;

    @Test
    void numbersRestartsButNotFirstStarts() {
        IntStream.of(0, 1, 2, 1, 0).forEach(this::registerNode);

        assertThat(metadata.list(NodeRecord.TABLE))
                .extracting(NodeRecord::restartSequence)
                .containsExactly(2L, 1L, 0L);
    }

    @Test
    void numbersNoRestartBelowFeatureLevelThree() {
        registerNode(0);
        var changes = new MetadataChanges();
        changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_2);
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);

        registerNode(0);

        assertThat(metadata.list(NodeRecord.TABLE))
                .extracting(NodeRecord::restartSequence)
                .containsOnly(0L);
    }

    private void registerNode(int index) {
        Member member = founders.get(index);
        var changes = new MetadataChanges();
        Membership.registerNode(
                ClusterSettings.createDefault(member.id(), Path.of("unused"), founders),
                member.address(),
                metadata,
                changes);
        metadata = metadata.applyChanges(metadata.getVersion() + 1, changes);
    }
}
