package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The servers whose quorum a phone trusts, and the key that signs the next list. */
final class ServerList {
    private static final int OPERATOR_SIGNER = 0;
    private static final int MIN_LINEAGE_SIZE = 12;
    private static final int HEADER_SIZE = 8 + RecordReader.DIGEST_SIZE; // context and network_id

    static final class Server {
        final int index;
        final byte[] publicKey;
        final String url;

        Server(byte[] bytes) throws FormatException {
            RecordReader reader = new RecordReader(bytes);
            index = reader.readIndex("index");
            publicKey = reader.readKey();
            url = reader.readText();
        }
    }

    final byte[] networkId;
    final int sequence;
    final byte[] operatorKey;
    final int firstReplacedRound;
    final int quorum;
    final List<Server> servers = new ArrayList<>();
    final byte[] tlsRoot;
    final int minimumLabelVotes;
    final byte[] statement;
    /** 0 if the list has no lineage. */
    final long issueTime;
    /** The list_id and first_round of each replacement in the lineage. */
    private final Set<Map.Entry<Long, Integer>> replacements = new HashSet<>();

    ServerList(byte[] statement) throws FormatException {
        this.statement = statement;
        RecordReader reader = new RecordReader(statement);
        reader.readContext("TLY1LIST");
        networkId = reader.readDigest();
        sequence = reader.readPositive("sequence");
        operatorKey = reader.readKey();
        firstReplacedRound = reader.readIndex("first_replaced_round");
        quorum = reader.readByte();
        for (byte[] record : reader.readList()) {
            addServer(new Server(record));
        }
        tlsRoot = reader.readBlob();
        minimumLabelVotes = reader.readPositive("minimum_label_votes");
        boolean hasLineage = reader.countRemaining() >= MIN_LINEAGE_SIZE;
        issueTime = hasLineage ? readLineage(new RecordReader(reader.readBlob())) : 0;
        RecordReader.checkRange("quorum", quorum, (3 * servers.size() + 4) / 5, servers.size());
    }

    /** Returns its issue_time. */
    private long readLineage(RecordReader reader) throws FormatException {
        long time = reader.readTime("issue_time");
        for (int count = reader.readByte() << 8 | reader.readByte(); count > 0; count--) {
            RecordReader fields = new RecordReader(reader.readBlob());
            replacements.add(
                    new AbstractMap.SimpleImmutableEntry<>(
                            fields.readTime("list_id"), fields.readPositive("first_round")));
        }
        return time;
    }

    private void addServer(Server server) throws FormatException {
        require(
                server.url.startsWith("https://") && !server.url.endsWith("/"),
                "the url of server " + server.index
                        + " must begin with https:// and not end with /");
        for (Server other : servers) {
            require(
                    other.index != server.index
                            && !Arrays.equals(other.publicKey, server.publicKey),
                    "the index or key of server " + server.index + " is listed twice");
        }
        servers.add(server);
    }

    boolean hasUrl(String url) {
        return servers.stream().anyMatch(server -> server.url.equals(url));
    }

    boolean isLaterThan(ServerList other) {
        boolean comparesTimes = issueTime > 0 && other.issueTime > 0 || sequence == other.sequence;
        return comparesTimes ? issueTime > other.issueTime : sequence > other.sequence;
    }

    /** Returns the list in {@code signed} if it is the successor of this one. */
    ServerList verifySuccessor(Signed signed) throws FormatException {
        ServerList next = verifySignature(signed);
        require(
                next.sequence - 1 == sequence,
                "server list " + next.sequence + " does not follow list " + sequence);
        return next;
    }

    /**
     * Returns the list that a phone with this one holds after {@code signed}. Beside a successor,
     * it adopts any later list with a lineage: the servers may have lost this one.
     */
    ServerList followList(Signed signed) throws FormatException {
        ServerList next = new ServerList(signed.statement);
        if (next.sequence - 1 != sequence && !next.isLaterThan(this)) {
            return this;
        }
        return next.issueTime == 0 ? verifySuccessor(signed) : verifySignature(signed);
    }

    /**
     * Returns the first round that a phone discards when it adopts {@code next}, or {@link
     * Integer#MAX_VALUE}. The chains of two lists can differ from each replacement on that only one
     * of them has.
     */
    int findReplacedRound(ServerList next) {
        Set<Map.Entry<Long, Integer>> unshared = new HashSet<>(next.replacements);
        if (issueTime > 0 && next.issueTime > 0) {
            unshared.addAll(replacements);
            unshared.removeIf(
                    item -> replacements.contains(item) && next.replacements.contains(item));
        } else {
            unshared.removeIf(item -> next.sequence - 1 == sequence || item.getKey() <= sequence);
        }
        int firstRound = next.firstReplacedRound > 0 ? next.firstReplacedRound : Integer.MAX_VALUE;
        if (issueTime == 0 && next.sequence == sequence && firstReplacedRound > 0) {
            firstRound = Math.min(firstRound, firstReplacedRound); // a restore has lost this list
        }
        return unshared.stream().map(Map.Entry::getValue).reduce(firstRound, Math::min);
    }

    /** Returns the first round that this list or a predecessor replaces, or Integer.MAX_VALUE. */
    int findFirstReplacedRound() {
        int firstRound = firstReplacedRound > 0 ? firstReplacedRound : Integer.MAX_VALUE;
        return replacements.stream().map(Map.Entry::getValue).reduce(firstRound, Math::min);
    }

    /** Returns whether a predecessor may replace rounds that this list does not name. */
    boolean mayOmitReplacements() {
        return issueTime == 0 && sequence > 2;
    }

    /** Returns this list, or a substitute for list 1, from which a phone follows all others. */
    ServerList selectInitialList() throws FormatException {
        if (!mayOmitReplacements()) return this;
        RecordWriter writer = new RecordWriter().writeBytes(Arrays.copyOf(statement, HEADER_SIZE));
        int offset = writer.writeInteger(1).writeBytes(operatorKey).writeInteger(0).toBytes().length;
        return new ServerList(
                writer.writeBytes(Arrays.copyOfRange(statement, offset, statement.length)).toBytes());
    }

    private ServerList verifySignature(Signed signed) throws FormatException {
        ServerList next = new ServerList(signed.statement);
        require(Arrays.equals(next.networkId, networkId), "the server list has another network_id");
        require(
                signed.isSignedBy(OPERATOR_SIGNER, operatorKey),
                "server list " + next.sequence + " lacks the operator's signature");
        return next;
    }

    /** Checks all but the context, which the statement's decoder checks. */
    void verifyCertificate(Signed signed) throws FormatException {
        RecordReader reader = new RecordReader(signed.statement);
        reader.readBytes(8);
        require(
                Arrays.equals(reader.readDigest(), networkId),
                "the certificate has another network_id");
        RecordReader.checkRange(
                "list_sequence", reader.readPositive("list_sequence"), sequence, sequence);
        int signatureCount = 0;
        for (Server server : servers) {
            if (signed.isSignedBy(server.index, server.publicKey) && ++signatureCount == quorum) {
                return;
            }
        }
        throw new FormatException(
                "the certificate has " + signatureCount + " valid signatures; quorum is " + quorum);
    }
}
