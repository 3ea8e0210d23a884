package org.tallynet.keyboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;

/** Selects one message in ten by a keyed hash. Those are never voted, and measure the accuracy. */
final class HeldOutRule {
    private static final int DIVISOR = 10;
    private static final int MINIMUM_TEXT_TOKEN_COUNT = 1000;
    private static final int KEY_BYTES = 8;

    private byte[] key = {};
    // By 16-bit checksum, the copies of messages that were voted while the text was short.
    private final Map<Integer, Integer> votedCounts = new TreeMap<>();

    /** Call it for each text that is voted. Store the rule before the vote is sent. */
    void splitMessages(
            PrivateText text, List<List<TypedWord>> training, List<List<TypedWord>> heldOut) {
        List<String> lines = new ArrayList<>();
        for (List<TypedWord> message : text.messages) {
            StringBuilder line = new StringBuilder("<start>");
            for (TypedWord word : message) line.append(' ').append(word.key);
            lines.add(line.toString());
        }
        MessageDigest sha256 = KeyboardTask.createSha256();
        if (text.tokens.length < MINIMUM_TEXT_TOKEN_COUNT) {
            Map<Integer, Integer> counts = new HashMap<>();
            for (String line : lines) counts.merge(computeChecksum(line), 1, Integer::sum);
            counts.forEach((checksum, count) -> votedCounts.merge(checksum, count, Math::max));
        } else if (key.length == 0) {
            List<String> sorted = new ArrayList<>(lines);
            sorted.sort(Words::compareCodePoints);
            key = Arrays.copyOf(
                    sha256.digest(String.join("\n", sorted).getBytes(UTF_8)), KEY_BYTES);
        }
        Map<String, Integer> copyCounts = new HashMap<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            int number = copyCounts.merge(line, 1, Integer::sum) - 1;
            sha256.update(key);
            sha256.update(
                    ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(number).array());
            int hash = ByteBuffer.wrap(sha256.digest(line.getBytes(UTF_8)))
                               .order(ByteOrder.LITTLE_ENDIAN)
                               .getInt();
            boolean isHeldOut = Integer.remainderUnsigned(hash, DIVISOR) == 0
                    && number >= votedCounts.getOrDefault(computeChecksum(line), 0);
            (isHeldOut ? heldOut : training).add(text.messages.get(index));
        }
    }

    void writeState(DataOutputStream output) throws IOException {
        output.writeByte(key.length);
        output.write(key);
        output.writeInt(votedCounts.size());
        for (Map.Entry<Integer, Integer> entry : votedCounts.entrySet()) {
            output.writeShort(entry.getKey());
            output.writeInt(entry.getValue());
        }
    }

    void readState(DataInputStream input) throws IOException {
        input.readFully(key = new byte[input.readByte()]);
        for (int count = input.readInt(); count > 0; count--) {
            votedCounts.put(input.readUnsignedShort(), input.readInt());
        }
    }

    private static int computeChecksum(String line) {
        CRC32 checksum = new CRC32();
        checksum.update(line.getBytes(UTF_8));
        return (int) checksum.getValue() & 0xffff;
    }
}
