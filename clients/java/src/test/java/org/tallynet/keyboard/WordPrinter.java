package org.tallynet.keyboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Writes a line with the keys, and whether each is plain, for each line of a file. */
public final class WordPrinter {
    public static void main(String[] arguments) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String message : Files.readAllLines(Paths.get(arguments[0]), UTF_8)) {
            StringJoiner line = new StringJoiner("\t");
            for (TypedWord word : Words.splitMessage(message, WordSegmenter.PLATFORM)) {
                line.add(word.key + (word.isPlain ? "=1" : "=0"));
            }
            lines.add(line.toString());
        }
        Files.write(Paths.get(arguments[1]), lines, UTF_8);
    }
}
