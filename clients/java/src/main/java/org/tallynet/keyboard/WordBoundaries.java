package org.tallynet.keyboard;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The rules of UAX #29 that join the characters of a word. A desktop JDK has other ones: it joins
 * "50%" and "$5", and splits at a typographic apostrophe.
 *
 * <p>A class is a letter of {@code WORD_BREAK_CLASSES} in spec/keyboard/generate_java.py.
 */
final class WordBoundaries {
    private static final String LETTERS = "AH";
    private static final String WORD_PARTS = "AHNU";
    private static final String LETTER_JOINERS = "LPS";
    private static final String NUMBER_JOINERS = "MPS";
    private static final String EXTENDERS = "EZ";
    private static final int[] RUN_STARTS;
    private static final char[] RUN_CLASSES;

    static {
        String[] runs = Tables.WORD_BREAK_RUNS.split(" ");
        RUN_STARTS = new int[runs.length];
        RUN_CLASSES = new char[runs.length];
        for (int index = 0; index < runs.length; index++) {
            RUN_CLASSES[index] = runs[index].charAt(0);
            RUN_STARTS[index] = Integer.parseInt(runs[index].substring(1), 16);
        }
    }

    private WordBoundaries() {}

    static List<String> splitText(String text) {
        // A unit is a character with the marks and the format characters after it (WB4).
        StringBuilder unitClasses = new StringBuilder("OO");
        int[] unitOffsets = new int[text.length() + 2];
        for (int offset = 0; offset < text.length();) {
            int codePoint = text.codePointAt(offset);
            char breakClass = findClass(codePoint);
            if (breakClass == 'D') return splitWithPlatform(text);
            if (offset == 0 || !isIn(breakClass, EXTENDERS)) {
                unitOffsets[unitClasses.length()] = offset;
                unitClasses.append(breakClass);
            }
            offset += Character.charCount(codePoint);
        }
        String classes = unitClasses.append('O').toString();
        List<String> segments = new ArrayList<>();
        int start = 0;
        for (int unit = 3; unit < classes.length() - 1; unit++) {
            int offset = unitOffsets[unit];
            if (!isJoined(classes, unit, findClass(text.codePointBefore(offset)))) {
                segments.add(text.substring(start, offset));
                start = offset;
            }
        }
        if (start < text.length()) segments.add(text.substring(start));
        return segments;
    }

    /** {@code adjacent} is the class of the code point before {@code unit}. */
    private static boolean isJoined(String classes, int unit, char adjacent) {
        char earlier = classes.charAt(unit - 2);
        char left = classes.charAt(unit - 1);
        char right = classes.charAt(unit);
        char later = classes.charAt(unit + 1);
        return (adjacent == 'Z' && right == 'X') // WB3c
                || (isIn(left, WORD_PARTS) && isIn(right, WORD_PARTS)) // WB5, 8 to 10, 13a, 13b
                || (left == 'H' && right == 'S') // WB7a
                || (adjacent == 'G' && right == 'G')
                || isInfix(left, right, later)
                || isInfix(earlier, left, right);
    }

    private static boolean isInfix(char left, char middle, char right) {
        return (isIn(left, LETTERS) && isIn(middle, LETTER_JOINERS) && isIn(right, LETTERS)) // WB6, 7
                || (left == 'H' && middle == 'Q' && right == 'H') // WB7b, 7c
                || (left == 'N' && isIn(middle, NUMBER_JOINERS) && right == 'N'); // WB11, 12
    }

    private static boolean isIn(char breakClass, String classes) {
        return classes.indexOf(breakClass) >= 0;
    }

    private static char findClass(int codePoint) {
        int index = Arrays.binarySearch(RUN_STARTS, codePoint);
        return RUN_CLASSES[index >= 0 ? index : -index - 2];
    }

    private static List<String> splitWithPlatform(String text) {
        BreakIterator iterator = BreakIterator.getWordInstance(Locale.ROOT);
        iterator.setText(text);
        List<String> segments = new ArrayList<>();
        for (int start = 0, stop; (stop = iterator.next()) != BreakIterator.DONE; start = stop) {
            segments.add(text.substring(start, stop));
        }
        return segments;
    }
}
