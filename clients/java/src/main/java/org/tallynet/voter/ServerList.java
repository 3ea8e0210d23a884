package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The servers whose quorum a phone trusts, and the key that signs the next list. */
final class ServerList {
    private static final int OPERATOR_SIGNER = 0;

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

    ServerList(byte[] statement) throws FormatException {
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
        RecordReader.checkRange("quorum", quorum, (3 * servers.size() + 4) / 5, servers.size());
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

    /** Returns the list in {@code signed} if it is the successor of this one. */
    ServerList verifySuccessor(Signed signed) throws FormatException {
        ServerList next = new ServerList(signed.statement);
        require(Arrays.equals(next.networkId, networkId), "the server list has another network_id");
        require(
                next.sequence - 1 == sequence,
                "server list " + next.sequence + " does not follow list " + sequence);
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
