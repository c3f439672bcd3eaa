package io.sentinelsync.rules.runtime;

import io.sentinelsync.rules.plan.Selection;
import io.sentinelsync.rules.runtime.ExpressionCompiler.Evaluator;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.JsonFunctions;
import io.sentinelsync.rules.value.JsonFunctions.Element;
import io.sentinelsync.rules.value.SqlValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/** A compiled {@link Selection}. Immutable. */
final class SelectionEvaluator<I> {
    private static final int MAX_ELEMENT_COUNT = 100_000;

    private final List<Evaluator<I>> inputFilters;
    private final List<Evaluator<I>> arrays;
    private final List<Evaluator<I>> elementFilters;
    private final List<Evaluator<I>> outputs;

    SelectionEvaluator(Selection selection, ExpressionCompiler<I> compiler) {
        inputFilters = compiler.compileExpressions(selection.getFilters(false));
        arrays = compiler.compileExpressions(selection.arrays());
        elementFilters = compiler.compileExpressions(selection.getFilters(true));
        outputs = compiler.compileExpressions(selection.outputs());
    }

    /** Returns tuples of values in the form of {@link ParameterEncoding#encodeValue}, possibly with duplicates. */
    List<List<String>> selectTuples(I input) {
        return selectTuples(input, characterCount -> {});
    }

    /** Also reports each combination of elements to {@code valueCounter}, with the character count of its values. */
    List<List<String>> selectTuples(I input, IntConsumer valueCounter) {
        if (!passesInputFilters(input)) {
            return List.of();
        }
        List<List<String>> tuples = new ArrayList<>(1);
        expandArrays(input, new Element[arrays.size()], 0, tuples, valueCounter);
        return tuples;
    }

    /** Evaluates the filters that read no array element. */
    boolean passesInputFilters(I input) {
        return passesFilters(inputFilters, input, ExpressionCompiler.NO_ELEMENTS);
    }

    /** Iterates over the arrays from {@code arrayIndex} on, and returns the number of combinations visited. */
    private int expandArrays(
            I input, Element[] elements, int arrayIndex, List<List<String>> tuples, IntConsumer valueCounter) {
        if (arrayIndex == elements.length) {
            valueCounter.accept(passesFilters(elementFilters, input, elements) ? addTuple(input, elements, tuples) : 0);
            return 1;
        }
        int visitedCount = 0;
        for (Element element : JsonFunctions.listElements(arrays.get(arrayIndex).evaluate(input, elements))) {
            elements[arrayIndex] = element;
            visitedCount += expandArrays(input, elements, arrayIndex + 1, tuples, valueCounter);
            if (visitedCount > MAX_ELEMENT_COUNT) {
                throw new EvaluationException("arrays expand past the limit of " + MAX_ELEMENT_COUNT + " elements");
            }
        }
        return Math.max(1, visitedCount);
    }

    /** Returns the character count of the values that it encoded. */
    private int addTuple(I input, Element[] elements, List<List<String>> tuples) {
        int characterCount = 0;
        var tuple = new String[outputs.size()];
        for (int i = 0; i < tuple.length; i++) {
            String encoded = ParameterEncoding.encodeValue(outputs.get(i).evaluate(input, elements));
            if (encoded == null) {
                return characterCount;
            }
            tuple[i] = encoded;
            characterCount += encoded.length();
        }
        tuples.add(Arrays.asList(tuple));
        return characterCount;
    }

    private boolean passesFilters(List<Evaluator<I>> filters, I input, Element[] elements) {
        for (int i = 0; i < filters.size(); i++) {
            if (!SqlValues.isTrue(filters.get(i).evaluate(input, elements))) {
                return false;
            }
        }
        return true;
    }
}
