package io.sentinelsync.sentinel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.sentinel.protocol.MarkerVotes.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkerVotesTest {
    /** One letter per voter: y has the marker, n lacks it, and - is silent. A verified voter is in upper case. The first breaks ties. */
    @ParameterizedTest
    @CsvSource({
        "y, true, 0",
        "y--, false, 0",
        "yn-, false, 0",
        "yyn, true, 0",
        "ynn, false, 2",
        "yN-, false, 1",
        "yyN, true, 0",
        "y-, true, 0",
        "-y, false, 0",
        "ny, false, 1",
        "--yy, false, 0",
        "yY---, true, 0",
        "yYnnn, false, 3"
    })
    void decidesByMajorityOrVerifiedVoter(String letters, boolean isSameDatabase, int contradictingCount) {
        Set<NodeId> voters = new HashSet<>();
        Map<NodeId, Vote> votes = new HashMap<>();
        for (int index = 0; index < letters.length(); index++) {
            var voter = new NodeId("node-" + index);
            char letter = letters.charAt(index);
            voters.add(voter);
            if (letter != '-') {
                votes.put(voter, new Vote(Character.toLowerCase(letter) == 'y', Character.isUpperCase(letter)));
            }
        }

        var result = new MarkerVotes(voters, Set.of(new NodeId("node-0")), votes);

        assertThat(result.isSameDatabase()).isEqualTo(isSameDatabase);
        assertThat(result.listContradictingNodes()).hasSize(contradictingCount);
    }
}
