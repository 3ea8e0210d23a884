package org.tallynet.keyboard;

import static org.tallynet.keyboard.KeyboardTask.START_CLASS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Messages as tokens. A word outside the vocabulary has a token from the class count on. */
final class PrivateText {
    private static final int MAXIMUM_MESSAGE_WORD_COUNT = 100;
    private static final int MINIMUM_SPELLING_COUNT = 2;

    final List<String> words; // the key of each token
    final Map<String, Integer> tokensByKey;
    final List<List<TypedWord>> messages;
    final int[] tokens;

    private PrivateText(
            List<String> words, Map<String, Integer> tokensByKey, List<List<TypedWord>> messages) {
        this.words = words;
        this.tokensByKey = tokensByKey;
        this.messages = messages;
        tokens = new int[messages.stream().mapToInt(message -> message.size() + 1).sum()];
        int position = 0;
        for (List<TypedWord> message : messages) {
            tokens[position++] = START_CLASS;
            for (TypedWord word : message) tokens[position++] = tokensByKey.get(word.key);
        }
    }

    static PrivateText encodeLines(
            KeyboardTask task, Iterable<String> lines, WordSegmenter segmenter) {
        List<String> words = new ArrayList<>(task.words);
        Map<String, Integer> tokensByKey = new HashMap<>();
        for (String word : words) tokensByKey.put(word, tokensByKey.size());
        List<List<TypedWord>> messages = new ArrayList<>();
        Words.Splitter splitter = new Words.Splitter(segmenter);
        for (String line : lines) {
            List<TypedWord> message = splitter.splitMessage(line);
            for (TypedWord word : message) {
                if (tokensByKey.putIfAbsent(word.key, words.size()) == null) words.add(word.key);
            }
            for (int start = 0; start < message.size(); start += MAXIMUM_MESSAGE_WORD_COUNT) {
                int stop = Math.min(start + MAXIMUM_MESSAGE_WORD_COUNT, message.size());
                messages.add(message.subList(start, stop));
            }
        }
        if (words.size() > NgramTable.WORD_MASK) {
            throw new IllegalArgumentException(
                    "the messages have too many distinct words; the limit is "
                    + NgramTable.WORD_MASK);
        }
        return new PrivateText(words, tokensByKey, messages);
    }

    /** Returns a part of this text, with the same tokens. */
    PrivateText selectMessages(List<List<TypedWord>> selected) {
        return new PrivateText(words, tokensByKey, selected);
    }

    /** Returns the most common form of each key. Forms with a forced case count last. */
    Map<String, TypedWord> selectForms(boolean isPlainOnly) {
        Map<List<Object>, Integer> counts = new HashMap<>();
        Comparator<TypedWord> order =
                Comparator.<TypedWord, Boolean>comparing(word -> !word.hasForcedCase)
                        .thenComparing(word -> counts.get(identifyForm(word)))
                        .thenComparing(word -> word.form, Words::compareCodePoints);
        Map<TypedWord, int[]> occurrenceCounts = new IdentityHashMap<>();
        for (List<TypedWord> message : messages) {
            for (TypedWord word : message)
                occurrenceCounts.computeIfAbsent(word, absent -> new int[1])[0]++;
        }
        Map<String, TypedWord> forms = new HashMap<>();
        occurrenceCounts.forEach((word, count) -> {
            if (isPlainOnly && !word.isPlain) return;
            counts.merge(identifyForm(word), count[0], Integer::sum);
            forms.merge(
                    word.key, word, (best, next) -> order.compare(best, next) < 0 ? next : best);
        });
        return forms;
    }

    /** Returns the spellings of the recurring plain words outside the vocabulary, best first. */
    List<String> listSpellings(int classCount) {
        int[] counts = new int[words.size()];
        for (List<TypedWord> message : messages) {
            for (TypedWord word : message)
                counts[tokensByKey.get(word.key)] += word.isPlain ? 1 : 0;
        }
        List<Integer> ranking = new ArrayList<>();
        for (int token = classCount; token < counts.length; token++) {
            if (counts[token] >= MINIMUM_SPELLING_COUNT) ranking.add(token);
        }
        ranking.sort(Comparator.comparingInt(token -> - counts[token]));
        Map<String, TypedWord> forms = selectForms(true);
        List<String> spellings = new ArrayList<>();
        for (int token : ranking)
            spellings.addAll(Words.listSpellings(forms.get(words.get(token))));
        return spellings;
    }

    private static List<Object> identifyForm(TypedWord word) {
        return Arrays.<Object>asList(word.key, word.form, word.hasForcedCase);
    }
}
