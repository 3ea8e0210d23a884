package org.tallynet.voter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sections of an answer. */
final class Body {
    static final int SIGNED = 1;
    static final int SERVER_LIST = 2;
    static final int STATUS = 3;
    static final int TRANSFER = 4;
    static final int PAYLOAD = 5;
    static final int EVIDENCE = 6;
    static final int ADMISSION = 8;
    static final int HELD_HASH = 10;
    static final int REPEAT = 11;
    static final int MAX_SIZE = PayloadCodec.computeMaxSize(Task.MAX_PROBE_COUNT) + 128 * 1024;
    private static final int MAX_SECTION_COUNT = 64;

    final List<byte[]> serverLists = new ArrayList<>();
    final Map<Integer, byte[]> sections = new HashMap<>();

    /** If {@code mayBeInterrupted}, {@code bytes} may end within the payload. */
    Body(byte[] bytes, boolean mayBeInterrupted) throws FormatException {
        RecordReader reader = new RecordReader(bytes);
        for (int sectionCount = 1; reader.countRemaining() > 0; sectionCount++) {
            RecordReader.checkRange("the number of sections", sectionCount, 0, MAX_SECTION_COUNT);
            int tag = reader.readByte();
            int size = reader.readIndex("a section's size");
            if (tag == PAYLOAD && mayBeInterrupted) {
                size = Math.min(size, reader.countRemaining());
            }
            byte[] content = reader.readBytes(size);
            if (tag == SERVER_LIST) {
                serverLists.add(content);
            } else if (isKnown(tag) && sections.put(tag, content) != null) {
                throw new FormatException("section " + tag + " occurs twice");
            }
        }
    }

    private static boolean isKnown(int tag) {
        return tag >= SIGNED && tag <= EVIDENCE
                || tag == ADMISSION || tag == HELD_HASH || tag == REPEAT;
    }

    boolean hasSection(int tag) {
        return sections.containsKey(tag);
    }

    byte[] getSection(int tag) throws FormatException {
        FormatException.require(hasSection(tag), "the answer lacks section " + tag);
        return sections.get(tag);
    }
}
