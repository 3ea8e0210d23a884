package org.tallynet.keyboard;

import java.util.List;

/** Cuts text at Unicode's word boundaries (UAX #29). */
public interface WordSegmenter {
    /**
     * Applies Unicode's rules. Text in a script that needs a dictionary goes to the platform's
     * {@code BreakIterator}: on Android that is ICU, and a desktop JDK has simpler rules.
     */
    WordSegmenter PLATFORM = WordBoundaries::splitText;

    /** Returns the words and the text between them, which together are {@code text}. */
    List<String> splitText(String text);
}
