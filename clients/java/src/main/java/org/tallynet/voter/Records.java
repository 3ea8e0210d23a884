package org.tallynet.voter;

import java.util.Arrays;

/** The records of docs/voter-protocol.md that are only data. Constructors decode. */
final class Records {
    static final int VOTE_ID_SIZE = 20;

    private Records() {}

    /** {@code readyFileDigest} is empty unless the phone has the announced task. */
    static byte[] encodeVote(byte[] networkId, int round, int voter, byte[] digest, Task task,
            byte[] readyFileDigest) {
        return RecordWriter.beginStatement("TLY1VOTE", networkId)
                .writeInteger(round)
                .writeInteger(voter)
                .writeBytes(digest)
                .writeBlob(task.encode())
                .writeBytes(readyFileDigest)
                .toBytes();
    }

    static byte[] encodeConfirmation(
            byte[] networkId, int round, int voter, byte[] decisionHash, byte[] readyFileDigest) {
        return RecordWriter.beginStatement("TLY1CONF", networkId)
                .writeInteger(round)
                .writeInteger(voter)
                .writeBytes(decisionHash)
                .writeBytes(readyFileDigest)
                .toBytes();
    }

    static byte[] encodePresence(byte[] networkId, int voter, int votedRound, byte[] nonce) {
        return RecordWriter.beginStatement("TLY1PRES", networkId)
                .writeInteger(voter)
                .writeInteger(votedRound)
                .writeBytes(nonce)
                .toBytes();
    }

    static byte[] encodeAccess(ServerList serverList, int voter, byte[] ticket) {
        return RecordWriter.beginStatement("TLY1ACCS", serverList.networkId)
                .writeInteger(serverList.sequence)
                .writeInteger(voter)
                .writeBlob(ticket)
                .toBytes();
    }

    static boolean isZero(byte[] bytes) {
        return Arrays.equals(bytes, new byte[bytes.length]);
    }

    static final class Status {
        final int lastFinalRound;
        final int lastDecidedRound;
        final int attempt;
        final Task task;
        final int renewalHeight; // 0 unless servers may have lost confirmations

        Status(byte[] bytes) throws FormatException {
            RecordReader reader = new RecordReader(bytes);
            lastFinalRound = reader.readIndex("last_final_round");
            lastDecidedRound = reader.readIndex("last_decided_round");
            attempt = reader.readPositive("attempt");
            task = Task.decode(reader.readBlob());
            boolean isRenewed = reader.countRemaining() >= Integer.BYTES;
            renewalHeight = isRenewed ? reader.readPositive("renewal_height") : 0;
        }
    }

    static final class TaskFile {
        final Task task;
        final byte[] fileDigest;
        final int fileSize; // 0 for the network's first task, which has no file

        TaskFile(byte[] bytes) throws FormatException {
            RecordReader reader = new RecordReader(bytes);
            task = Task.decode(reader.readBlob());
            fileDigest = reader.readDigest();
            fileSize = reader.readIndex("file_size");
        }

        /** Returns null at the end of the record. */
        static TaskFile readTrailing(RecordReader reader) throws FormatException {
            return reader.countRemaining() == 0 ? null : new TaskFile(reader.readBlob());
        }
    }

    static final class Transfer {
        final int baseRound;
        final int size;
        final byte[] payloadDigest;
        final int offset;

        Transfer(byte[] bytes) throws FormatException {
            RecordReader reader = new RecordReader(bytes);
            baseRound = reader.readIndex("base_round");
            size = reader.readPositive("size");
            payloadDigest = reader.readDigest();
            offset = reader.readIndex("offset");
        }

        static byte[] encode(int baseRound, int size, byte[] payloadDigest, int offset) {
            return new RecordWriter()
                    .writeInteger(baseRound)
                    .writeInteger(size)
                    .writeBytes(payloadDigest)
                    .writeInteger(offset)
                    .toBytes();
        }
    }

    static final class Ticket {
        final byte[] networkId;
        final int voter;
        final byte[] publicKey;
        final byte[] authorization;

        Ticket(byte[] statement) throws FormatException {
            RecordReader reader = new RecordReader(statement);
            reader.readContext("TLY1TCKT");
            networkId = reader.readDigest();
            voter = reader.readIndex("voter");
            publicKey = reader.readKey();
            authorization = reader.readBlob();
        }
    }

    /** The fields that begin each statement of the servers. */
    abstract static class ServerStatement {
        final String context;
        final byte[] networkId;
        final int listSequence;
        final int roundNumber;

        ServerStatement(RecordReader reader, String... contexts) throws FormatException {
            context = reader.readContext(contexts);
            networkId = reader.readDigest();
            listSequence = reader.readPositive("list_sequence");
            roundNumber = reader.readPositive("round_number");
        }
    }

    static final class Receipt extends ServerStatement {
        final int attempt;
        final int voter;
        final byte[] voteId;

        Receipt(byte[] statement) throws FormatException {
            this(new RecordReader(statement));
        }

        private Receipt(RecordReader reader) throws FormatException {
            super(reader, "TLY1RCPT");
            attempt = reader.readPositive("attempt");
            voter = reader.readIndex("voter");
            voteId = reader.readBytes(VOTE_ID_SIZE);
        }

        boolean isViolatedBy(Result result, Participation participation) {
            boolean hasOtherId =
                    !isZero(participation.voteId) && !Arrays.equals(participation.voteId, voteId);
            return attempt == result.attempt && (!participation.isCounted || hasOtherId);
        }
    }

    static final class Participation extends ServerStatement {
        final int voter;
        final byte[] decisionHash;
        final boolean isCounted;
        final byte[] voteId;

        Participation(byte[] statement) throws FormatException {
            this(new RecordReader(statement));
        }

        private Participation(RecordReader reader) throws FormatException {
            super(reader, "TLY1PART");
            voter = reader.readIndex("voter");
            decisionHash = reader.readDigest();
            isCounted = reader.readFlag();
            voteId = reader.readBytes(VOTE_ID_SIZE);
        }
    }

    /** A DecidedResult or a FinalResult. */
    static final class Result extends ServerStatement {
        final int attempt;
        final byte[] decisionHash;
        final byte[] previousDecisionHash;
        final byte[] labelsDigest;
        final byte[] exponentsDigest;
        final int participantCount;
        final int registeredCount;
        final Task task;
        final TaskFile nextTask; // null until a task has been published
        final TaskFile announcedTask; // null unless a later round is to switch to it

        Result(byte[] statement) throws FormatException {
            this(new RecordReader(statement));
        }

        private Result(RecordReader reader) throws FormatException {
            super(reader, "TLY1DCID", "TLY1FINL");
            attempt = reader.readPositive("attempt");
            decisionHash = reader.readDigest();
            previousDecisionHash = reader.readDigest();
            labelsDigest = reader.readDigest();
            exponentsDigest = reader.readDigest();
            participantCount = reader.readIndex("participant_count");
            registeredCount = reader.readIndex("registered_count");
            task = Task.decode(reader.readBlob());
            nextTask = TaskFile.readTrailing(reader);
            announcedTask = TaskFile.readTrailing(reader);
        }

        boolean isFinal() {
            return context.equals("TLY1FINL");
        }

        boolean contradicts(Result held) {
            if (roundNumber == held.roundNumber) {
                return !Arrays.equals(decisionHash, held.decisionHash);
            }
            return roundNumber - 1 == held.roundNumber
                    && !Arrays.equals(previousDecisionHash, held.decisionHash);
        }
    }
}
