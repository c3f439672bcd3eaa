package io.sentinelsync.rules;

import static io.sentinelsync.rules.RulesFixture.createRequest;
import static io.sentinelsync.rules.RulesFixture.formatStream;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Qualifiers in rules that are deployed for the source database {@code app}. */
class OtherDatabasesTest {
    private static final String FILE_NAME = "rules.yaml";
    private static final String TWO_DATABASES =
            formatStream("SELECT _id AS id FROM app.orders", "SELECT _id AS id FROM erp.parts");

    @Test
    void namesTablesWithoutTheirDatabase() {
        var fixture = new RulesFixture(resolveDatabases(formatStream(
                "SELECT _id AS id, p.schema() AS s, p.table_name() AS n FROM erp.parts AS p",
                "SELECT _id AS id, l.table_suffix() AS x FROM erp.\"log_%\" AS l",
                "SELECT _id AS id FROM erp.sites",
                "SELECT _id AS id, o.schema() AS s FROM app.orders AS o")));

        for (String collection : List.of("$erp.parts", "$erp.log_7", "$erp.sites", "orders")) {
            fixture.insertDocuments(collection, "{_id: 'a'}");
        }
        for (String collection : List.of("parts", "log_7", "$hr.parts", "$erp.orders")) {
            fixture.insertDocuments(collection, "{_id: 'unselected'}");
        }

        assertThat(fixture.getVisibleRows(createRequest("{'sub': 'ana'}")))
                .map(row -> row.table() + row.data().toUtf8().replace('"', '\''))
                .containsExactlyInAnyOrder(
                        "p{'id':'a','s':'erp','n':'parts'}",
                        "l{'id':'a','x':'7'}",
                        "sites{'id':'a'}",
                        "o{'id':'a','s':'app'}");
    }

    @Test
    void keepsLookupsOfEqualNamesApart() {
        var fixture = new RulesFixture(resolveDatabases(formatStream(
                "SELECT _id AS id FROM sites WHERE crew IN (SELECT crew FROM hr.members WHERE name = auth.user_id())",
                "SELECT _id AS id FROM jobs WHERE crew IN (SELECT crew FROM members WHERE name = auth.user_id())")));
        fixture.insertDocuments("$hr.members", "{_id: 1, name: 'ana', crew: 1}");
        fixture.insertDocuments("members", "{_id: 1, name: 'ana', crew: 2}");
        for (String collection : List.of("sites", "jobs")) {
            fixture.insertDocuments(collection, "{_id: 'first', crew: 1}", "{_id: 'second', crew: 2}");
        }

        assertThat(fixture.getVisibleRows(createRequest("{'sub': 'ana'}")))
                .map(row -> row.table() + " " + row.id())
                .containsExactlyInAnyOrder("sites first", "jobs second");
    }

    @ParameterizedTest
    @CsvSource({
        "\"%\", orders, $erp.orders",
        "erp.\"%\", $erp.orders, orders",
        "erp.\"%\", $erp.a.b, $erp2.orders",
        "\"%\".orders, orders, $erp.orders",
        "\"$erp.orders\", $$erp.orders, $erp.orders",
        "\"$%\", $$, $erp.orders"
    })
    void selectsCollectionsOfOneDatabase(String table, String selected, String unselected) {
        SyncRules rules = RulesFixture.compileRules(resolveDatabases(formatStream("SELECT _id AS id FROM " + table)));

        assertThat(rules.readsCollection(selected)).isTrue();
        assertThat(rules.readsCollection(unselected)).isFalse();
    }

    @Test
    void keepsMeaningOfQualifiersAfterSourceDatabaseIsRenamed() {
        assertThat(compileDeployed(resolveDatabases(TWO_DATABASES), "renamed").getCollectionNames())
                .containsExactlyInAnyOrder("orders", "$erp.parts");
    }

    /** The earlier release stored the text when {@code erp} was the name of the source database. */
    @Test
    void readsSourceDatabaseForEveryQualifierOfEarlierRelease() {
        String stored = formatStream("SELECT _id AS id FROM erp.parts");

        assertThat(compileDeployed(stored, "app").getFingerprint())
                .isEqualTo(RulesFixture.compileRules(formatStream("SELECT _id AS id FROM parts"))
                        .getFingerprint());
        assertThatThrownBy(() -> RulesCompiler.resolveDatabases(stored, FILE_NAME, "app", stored))
                .hasMessageContaining("erp was deployed for source.database, which is now 'app'");
    }

    /** That database's events then arrive without a qualifier. */
    @Test
    void dropsQualifierOfDatabaseThatBecomesSourceDatabase() {
        assertThat(compileDeployed(resolveDatabases(TWO_DATABASES), "erp").getCollectionNames())
                .containsExactlyInAnyOrder("orders", "parts");
    }

    @Test
    void storesResolutionAsLastLineAndReplacesItInEditedFile() {
        String resolved = resolveDatabases(TWO_DATABASES);
        String edited = resolved.replace("erp.parts", "parts");

        assertThat(resolved).isEqualTo(TWO_DATABASES + "\n# Other databases, as resolved at deployment: erp\n");
        assertThat(resolveDatabases(resolved)).isEqualTo(resolved);
        assertThat(resolveDatabases(edited)).isEqualTo(TWO_DATABASES.replace("erp.parts", "parts"));
    }

    /** A stream with several shards refuses such rules, because two documents can yield one row. */
    @ParameterizedTest
    @CsvSource({"parts, true", "erp.parts, false", "erp.\"p%\", false"})
    void findsTableThatTwoDatabasesFill(String table, boolean dependsOnOrder) {
        String text = formatStream(
                "SELECT _id AS id FROM erp.parts WHERE a = auth.user_id()",
                "SELECT _id AS id FROM %s WHERE b = auth.parameter('b')".formatted(table));

        assertThat(compileDeployed(resolveDatabases(text), "app")
                        .getPlan()
                        .findOrderDependentSources()
                        .isPresent())
                .isEqualTo(dependsOnOrder);
    }

    @ParameterizedTest
    @CsvSource({
        "admin, is internal to the source",
        "local, is internal to the source",
        "\"a b\", is not a valid name",
        "\"a$\", is not a valid name",
        "\"tenant_%\", selects no other database"
    })
    void rejectsQualifier(String qualifier, String expectedCause) {
        assertThatThrownBy(() -> resolveDatabases(formatStream("SELECT _id AS id FROM %s.parts".formatted(qualifier))))
                .isInstanceOf(RulesException.class)
                .hasMessageContaining(expectedCause);
    }

    private static String resolveDatabases(String text) {
        return RulesCompiler.resolveDatabases(text, FILE_NAME, "app", null);
    }

    private static CompiledRules compileDeployed(String text, String database) {
        return RulesCompiler.compileDeployedRules(text, FILE_NAME, database);
    }
}
