package org.tallynet.keyboard;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a message into words. A chunk is the text between two spaces. */
final class Words {
    private static final String SEPARATOR = "\u200b"; // stands for an emoji in a chunk
    private static final int SENTENCE_END_LENGTH = 8;
    private static final Pattern TRAILING_SEPARATORS = Pattern.compile(SEPARATOR + "+$");

    private Words() {}

    /** Splits each distinct chunk once. Its occurrences then share their {@link TypedWord}s. */
    static final class Splitter {
        private final WordSegmenter segmenter;
        private final Map<String, Chunk> firstChunks = new HashMap<>(); // of a sentence
        private final Map<String, Chunk> otherChunks = new HashMap<>();

        Splitter(WordSegmenter segmenter) {
            this.segmenter = segmenter;
        }

        List<TypedWord> splitMessage(String message) {
            List<TypedWord> words = new ArrayList<>();
            boolean isUpperCase = hasOnlyCase(message, Character::isUpperCase);
            boolean startsSentence = true;
            for (String text : Tables.SPACE.split(message)) {
                if (text.isEmpty()) continue;
                boolean isFirst = startsSentence || isUpperCase;
                Map<String, Chunk> chunks = isFirst ? firstChunks : otherChunks;
                Chunk chunk = chunks.computeIfAbsent(text, t -> new Chunk(t, isFirst, segmenter));
                words.addAll(chunk.words);
                startsSentence = chunk.precedesSentence;
            }
            return words;
        }
    }

    private static final class Chunk {
        final List<TypedWord> words = new ArrayList<>(1);
        final boolean precedesSentence;

        Chunk(String text, boolean startsSentence, WordSegmenter segmenter) {
            precedesSentence = splitChunk(text, startsSentence, segmenter, words);
        }
    }

    static List<TypedWord> splitMessage(String message, WordSegmenter segmenter) {
        return new Splitter(segmenter).splitMessage(message);
    }

    static String normalizeWord(String form) {
        if (isAscii(form)) return form.toLowerCase(Locale.ROOT).replace('`', '\'');
        if (Tables.EMOJI.matcher(form).matches()) {
            return Tables.TEXT_STYLE.matcher(removeSelectors(form)).replaceAll("$0\ufe0f");
        }
        String text = Tables.IGNORABLE.matcher(form).replaceAll("");
        text = Tables.HYPHEN.matcher(replaceApostrophes(text)).replaceAll("-");
        return convertToLowerCase(Normalizer.normalize(text, Normalizer.Form.NFKC));
    }

    /** Returns what a phone spells for {@code word}: its form, and that form in lower case. */
    static List<String> listSpellings(TypedWord word) {
        if (Tables.EMOJI.matcher(word.key).matches()) return Collections.singletonList(word.key);
        String form = Normalizer.normalize(replaceApostrophes(word.form), Normalizer.Form.NFC);
        return Arrays.asList(form, convertToLowerCase(form));
    }

    static boolean isPlainWord(String text, WordSegmenter segmenter) {
        StringBuilder forms = new StringBuilder();
        for (TypedWord word : splitMessage(text, segmenter))
            forms.append(word.isPlain ? word.form : "");
        return text.contentEquals(forms);
    }

    static boolean isLowerCase(String text) {
        return hasOnlyCase(text, Character::isLowerCase);
    }

    static boolean isAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= 0x80) return false;
        }
        return true;
    }

    static String removeSelectors(String emoji) {
        return emoji.replace("\ufe0e", "").replace("\ufe0f", "");
    }

    /** Unlike {@code compareTo}, it orders by code points, as a comparison of UTF-8 does. */
    static int compareCodePoints(String left, String right) {
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            int difference = left.codePointAt(index) - right.codePointAt(index);
            if (difference != 0) return difference;
        }
        return left.length() - right.length();
    }

    /** Appends the words of {@code chunk}, and returns whether the next chunk starts a sentence. */
    private static boolean splitChunk(
            String chunk, boolean startsSentence, WordSegmenter segmenter, List<TypedWord> words) {
        String visible = Tables.LAYOUT.matcher(chunk).replaceAll("");
        Matcher emoji = Tables.EMOJI.matcher(visible);
        String text = emoji.replaceAll(SEPARATOR);
        boolean isPlain = Tables.PLAIN_CHUNK.matcher(text).matches()
                && !Tables.PASSPHRASE.matcher(text).find() && chunk.indexOf('\u20e3') < 0;
        emoji.reset();
        for (int start = 0;; start = emoji.end()) {
            boolean hasEmoji = emoji.find();
            String part = visible.substring(start, hasEmoji ? emoji.start() : visible.length());
            for (String form : segmentWords(part, segmenter)) {
                startsSentence &= !addWord(form, isPlain, startsSentence, words);
            }
            if (!hasEmoji) break;
            addWord(emoji.group(), isPlain, false, words);
        }
        String end = text.substring(Math.max(text.length() - SENTENCE_END_LENGTH, 0));
        end = TRAILING_SEPARATORS.matcher(end).replaceAll("");
        return startsSentence || Tables.SENTENCE_END.matcher(end).find();
    }

    private static boolean addWord(
            String form, boolean isPlain, boolean hasForcedCase, List<TypedWord> words) {
        String key = normalizeWord(form);
        String composed = Normalizer.normalize(form, Normalizer.Form.NFC);
        boolean isShorter = composed.codePointCount(0, composed.length())
                < form.codePointCount(0, form.length());
        return !key.isEmpty()
                && words.add(
                        new TypedWord(key, isShorter ? composed : form, isPlain, hasForcedCase));
    }

    private static List<String> segmentWords(String text, WordSegmenter segmenter) {
        List<String> forms = new ArrayList<>();
        int start = 0;
        for (String segment : segmenter.splitText(Tables.JOINER.matcher(text).replaceAll("'"))) {
            if (Tables.WORD_CHARACTER.matcher(segment).find()) {
                forms.add(text.substring(start, start + segment.length()));
            }
            start += segment.length();
        }
        return forms;
    }

    private static String replaceApostrophes(String text) {
        return Tables.APOSTROPHE.matcher(text).replaceAll("'");
    }

    private static String convertToLowerCase(String text) {
        if (text.indexOf('\u03a3') >= 0) {
            text = Tables.FINAL_SIGMA.matcher(text).replaceAll("$1\u03c2").replace('\u03a3', '\u03c3');
        }
        return text.toLowerCase(Locale.ROOT).replace("i\u0307", "i");
    }

    private static boolean hasOnlyCase(String text, IntPredicate hasCase) {
        int[] cased =
                text.codePoints()
                        .filter(letter
                                -> Character.isLowerCase(letter) || Character.isUpperCase(letter)
                                        || Character.isTitleCase(letter))
                        .toArray();
        return cased.length > 0 && Arrays.stream(cased).allMatch(hasCase);
    }
}
