package org.tallynet.keyboard;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Cuts text at Unicode's word boundaries (UAX #29). */
public interface WordSegmenter {
    /** On Android this is ICU, with its dictionaries. A desktop JDK has simpler rules. */
    WordSegmenter PLATFORM = text -> {
        BreakIterator iterator = BreakIterator.getWordInstance(Locale.ROOT);
        iterator.setText(text);
        List<String> segments = new ArrayList<>();
        for (int start = 0, stop; (stop = iterator.next()) != BreakIterator.DONE; start = stop) {
            segments.add(text.substring(start, stop));
        }
        return segments;
    };

    /** Returns the words and the text between them, which together are {@code text}. */
    List<String> splitText(String text);
}
