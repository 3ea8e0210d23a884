package org.tallynet.keyboard;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;

/** The beginning of a word that is being composed. A word needs its letters and diacritics. */
final class Prefix {
    private static final String VOWELS = "aeiouy";

    private final String letters;
    private final List<String> marks = new ArrayList<>();
    private final List<Integer> markIndices = new ArrayList<>(); // the letters before each mark

    private Prefix(String text) {
        if (Words.isAscii(text)) {
            letters = Words.normalizeWord(text);
        } else if (Tables.EMOJI.matcher(text).lookingAt()) {
            letters = Words.removeSelectors(text);
        } else {
            Matcher matcher = Tables.DIACRITIC.matcher(decomposeText(text));
            for (int markLength = 0; matcher.find(); markLength += matcher.group().length()) {
                marks.add(matcher.group());
                markIndices.add(matcher.start() - markLength);
            }
            letters = matcher.replaceAll("");
        }
    }

    static Prefix parseText(String text) {
        return new Prefix(Tables.PENDING.matcher(text).replaceAll(""));
    }

    boolean matchWord(String key) {
        Prefix word = new Prefix(key);
        if (!word.letters.startsWith(letters)) return false;
        if (marks.isEmpty()) return true;
        // A Vietnamese tone mark moves to a later vowel while its syllable grows.
        int start = markIndices.get(0);
        int stop = letters.length();
        while (start > 0 && VOWELS.indexOf(word.letters.charAt(start - 1)) >= 0) start--;
        while (stop < word.letters.length() && VOWELS.indexOf(word.letters.charAt(stop)) >= 0)
            stop++;
        List<String> missingMarks = new ArrayList<>(marks);
        for (int index = 0; index < word.marks.size(); index++) {
            int letterCount = word.markIndices.get(index);
            if (start <= letterCount && letterCount <= stop)
                missingMarks.remove(word.marks.get(index));
        }
        return missingMarks.isEmpty();
    }

    private static String decomposeText(String text) {
        StringBuilder letters = new StringBuilder();
        String decomposed = Normalizer.normalize(Words.normalizeWord(text), Normalizer.Form.NFD);
        for (char letter : decomposed.toCharArray()) {
            String replacement = Tables.PREFIX_LETTERS.get(letter);
            letters.append(replacement == null ? letter : replacement);
        }
        return letters.toString();
    }
}
