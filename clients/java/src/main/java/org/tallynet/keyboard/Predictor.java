package org.tallynet.keyboard;

import static org.tallynet.keyboard.KeyboardTask.MARKER_COUNT;
import static org.tallynet.keyboard.KeyboardTask.START_CLASS;
import static org.tallynet.keyboard.KeyboardTask.UNKNOWN_CLASS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The count model: public word frequencies, mixed with public, elected and private n-grams. */
final class Predictor {
    static final float COUNT_DISCOUNT = 0.6f;
    static final int PRIVATE_ORDER = 4;
    private static final int LABEL_SOURCE = 1;
    private static final int PRIVATE_SOURCE = 2;
    private static final double LABEL_EXPONENT = 1.25;
    private static final double LABEL_BIAS = 0.25;
    private static final double ELECTED_WORD_SHARE = 0.3;

    final List<String> words; // the key of each token: the text's, then the other elected ones
    final Map<String, String> electedForms = new HashMap<>();
    private final KeyboardTask task;
    // By order, then source: public, elected, private. Null where a source lacks that order.
    private final NgramTable[][] tables = new NgramTable[PRIVATE_ORDER + 1][PRIVATE_SOURCE + 1];
    private final double[][] coefficients;
    private final double[] preferences;
    private final double[] unknownShares;

    Predictor(KeyboardTask task, PrivateText text, LabelTable labels) {
        this.task = task;
        boolean hasLabels = Arrays.stream(labels.tables).anyMatch(table -> table.keys.length > 0);
        coefficients = hasLabels ? Tables.COEFFICIENTS_WITH_LABELS : Tables.COEFFICIENTS;
        for (int order = 0; order <= PRIVATE_ORDER; order++) {
            tables[order][PRIVATE_SOURCE] =
                    NgramTable.countTokens(order, text.tokens, COUNT_DISCOUNT);
            if (order == 0 || order > Schedule.MAXIMUM_ORDER) continue;
            tables[order][0] = task.publicTables[order];
            tables[order][LABEL_SOURCE] = labels.tables[order];
        }

        words = new ArrayList<>(text.words);
        List<Map.Entry<String, Float>> spellings = new ArrayList<>(labels.spellingVotes.entrySet());
        spellings.sort(Map.Entry.<String, Float>comparingByValue().thenComparing(
                entry -> !Words.isLowerCase(entry.getKey())));
        Map<String, Float> electedVotes = new HashMap<>();
        for (Map.Entry<String, Float> entry : spellings) {
            String key = Words.normalizeWord(entry.getKey());
            boolean isFirst = electedVotes.put(key, entry.getValue()) == null;
            if (isFirst && !text.tokensByKey.containsKey(key)) words.add(key);
            electedForms.put(key, entry.getKey());
        }

        double[] counts = new double[words.size()];
        for (int token : text.tokens) counts[token]++;
        double unknownCount = Arrays.stream(counts, task.classCount, counts.length).sum();
        preferences = new double[task.classCount];
        Arrays.setAll(preferences,
                word
                -> Math.sqrt(((word == UNKNOWN_CLASS ? unknownCount : counts[word]) + 0.5)
                        / (task.wordFrequencies[word] * text.tokens.length + 0.5)));
        unknownShares = new double[words.size()];
        double newShare = 1;
        double totalVotes = 0;
        for (int token = task.classCount; token < words.size(); token++) {
            unknownShares[token] = Math.max(counts[token] - COUNT_DISCOUNT, 0) / (unknownCount + 1);
            newShare -= unknownShares[token];
            totalVotes += electedVotes.getOrDefault(words.get(token), 0f);
        }
        for (int token = task.classCount; token < words.size(); token++) {
            double share =
                    electedVotes.getOrDefault(words.get(token), 0f) / Math.max(totalVotes, 1);
            unknownShares[token] =
                    Math.max(unknownShares[token], ELECTED_WORD_SHARE * newShare * share);
        }
    }

    /** Returns the probability of each of {@code words} at {@code position}; 0 for a marker. */
    double[] computeProbabilities(int[] tokens, int position) {
        int[] ownContext = NgramTable.selectContext(tokens, position, PRIVATE_ORDER, PRIVATE_ORDER);
        int[] context = Arrays.stream(ownContext).map(task::maskPrivateWord).toArray();
        double[] probabilities = new double[words.size()];
        double remainder = 1; // the mass that the longer contexts have left
        for (int order = PRIVATE_ORDER, row = coefficients.length; order >= 0; order--) {
            double[] features = new double[coefficients[0].length];
            features[0] = 1;
            int[] starts = new int[PRIVATE_SOURCE + 1];
            int[] stops = new int[PRIVATE_SOURCE + 1];
            for (int source = 0; source <= PRIVATE_SOURCE; source++) {
                NgramTable table = tables[order][source];
                if (table == null) continue;
                long hash = NgramTable.hashContext(source == PRIVATE_SOURCE ? ownContext : context,
                        PRIVATE_ORDER - order, PRIVATE_ORDER);
                starts[source] = table.findStart(hash);
                stops[source] = table.findStop(hash);
                features[1 + 2 * source] =
                        Math.log1p(sumCounts(table, starts[source], stops[source]));
                features[2 + 2 * source] = Math.log1p(stops[source] - starts[source]);
            }
            for (int source = PRIVATE_SOURCE; source >= 0; source--) {
                NgramTable table = tables[order][source];
                if (table == null) continue;
                double bias = source == LABEL_SOURCE ? LABEL_BIAS : 0;
                double weight = computeWeight(coefficients[--row], features, bias);
                if (starts[source] == stops[source]) continue;
                double[] shares = computeShares(table, starts[source], stops[source], source);
                for (int index = 0; index < shares.length; index++) {
                    int word = table.getWord(starts[source] + index);
                    probabilities[word] += remainder * weight * shares[index];
                }
                remainder *= 1 - weight;
            }
        }
        for (int word = 0; word < task.classCount; word++) {
            probabilities[word] += remainder * task.wordFrequencies[word];
        }
        for (int token = task.classCount; token < words.size(); token++) {
            probabilities[token] += probabilities[UNKNOWN_CLASS] * unknownShares[token];
        }
        Arrays.fill(probabilities, 0, MARKER_COUNT, 0);
        return probabilities;
    }

    /** Returns the top-1 and the top-3 accuracy on {@code tokens}. A tie counts against a word. */
    double[] measureAccuracy(int[] tokens) {
        double[] hitCounts = new double[2];
        int wordCount = 0;
        for (int position = 0; position < tokens.length; position++) {
            if (tokens[position] == START_CLASS) continue;
            double[] probabilities = computeProbabilities(tokens, position);
            double target = probabilities[tokens[position]];
            int rank = 0;
            for (double probability : probabilities) rank += probability >= target ? 1 : 0;
            hitCounts[0] += target > 0 && rank <= 1 ? 1 : 0;
            hitCounts[1] += target > 0 && rank <= 3 ? 1 : 0;
            wordCount++;
        }
        return new double[] {hitCounts[0] / wordCount, hitCounts[1] / wordCount};
    }

    private static double computeWeight(double[] row, double[] features, double bias) {
        double logit = bias;
        for (int index = 0; index < row.length; index++) logit += row[index] * features[index];
        return 1 / (1 + Math.exp(-Math.max(-12, Math.min(logit, 12))));
    }

    private static double sumCounts(NgramTable table, int start, int stop) {
        double total = 0;
        for (int entry = start; entry < stop; entry++) total += table.counts[entry];
        return total;
    }

    private double[] computeShares(NgramTable table, int start, int stop, int source) {
        double[] shares = new double[stop - start];
        double total = 0;
        for (int entry = start; entry < stop; entry++) {
            double count = table.counts[entry];
            if (source == LABEL_SOURCE) count = Math.pow(count, LABEL_EXPONENT);
            if (source != PRIVATE_SOURCE) count *= preferences[table.getWord(entry)];
            total += shares[entry - start] = count;
        }
        for (int index = 0; index < shares.length; index++) shares[index] /= total;
        return shares;
    }
}
