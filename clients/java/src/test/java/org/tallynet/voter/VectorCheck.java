package org.tallynet.voter;

import static org.tallynet.voter.Crypto.formatHex;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallynet.voter.Records.Participation;
import org.tallynet.voter.Records.Receipt;
import org.tallynet.voter.Records.Result;
import org.tallynet.voter.Records.Transfer;

/** Runs the cases of one file of spec/voter_protocol, and prints how many have passed. */
public final class VectorCheck {
    private final Map<String, String> values = new LinkedHashMap<>();
    private static ServerList visitList;

    private VectorCheck(String text) {
        for (String line : text.split("\n")) {
            String[] parts = line.split(" = ?", 2);
            values.put(parts[0], parts[1]);
        }
    }

    public static void main(String[] arguments) throws Exception {
        String fileName = Paths.get(arguments[0]).getFileName().toString();
        String text =
                new String(Files.readAllBytes(Paths.get(arguments[0])), StandardCharsets.UTF_8);
        int passedCount = 0;
        for (String caseText : text.split("\n\n")) {
            VectorCheck check = new VectorCheck(caseText);
            String refusal = null;
            try {
                check.runCase(fileName);
            } catch (FormatException error) {
                refusal = error.getMessage();
            }
            boolean isValid = !"0".equals(check.values.get("valid"));
            check.expectEqual("validity (" + refusal + ")", isValid, refusal == null);
            passedCount++;
        }
        System.out.println(passedCount);
    }

    private void runCase(String fileName) throws Exception {
        switch (fileName) {
            case "records.txt":
                checkRecord();
                break;
            case "bodies.txt":
                checkBody();
                break;
            case "payloads.txt":
                checkPayload();
                break;
            case "certificates.txt":
                Signed certificate = new Signed(getBytes("certificate"));
                getList("server_list").verifyCertificate(certificate);
                decodeRecord(certificate.statement);
                break;
            case "server_lists.txt":
                getList("previous").verifySuccessor(new Signed(getBytes("next")));
                break;
            case "list_changes.txt":
                ServerList previous = getList("previous");
                ServerList next = previous.followList(new Signed(getBytes("next")));
                int firstRound = next == previous ? 0 : previous.findReplacedRound(next);
                expectValue("is_adopted", next != previous);
                expectValue("first_discarded_round", firstRound % Integer.MAX_VALUE);
                break;
            case "contradictions.txt":
                Result held = new Result(getBytes("held"));
                expectValue("is_contradiction", new Result(getBytes("received")).contradicts(held));
                break;
            case "receipts.txt":
                Result result = new Result(getBytes("result"));
                Participation participation = new Participation(getBytes("participation"));
                Receipt receipt = new Receipt(getBytes("receipt"));
                expectValue("is_violated", receipt.isViolatedBy(result, participation));
                break;
            case "authorizations.txt":
                expectValue(
                        "statement",
                        Records.encodeAccess(
                                getList("server_list"), getInteger("voter"), getBytes("ticket")));
                expectValue("header", Gateways.formatAuthorization(getBytes("signed")));
                break;
            case "visit.txt":
                checkExchange();
                break;
            default:
                throw new AssertionError("no check for " + fileName);
        }
    }

    private Object decodeRecord(byte[] bytes) throws FormatException {
        switch (values.get("type")) {
            case "Task":
                return Task.decode(bytes);
            case "Server":
                return new ServerList.Server(bytes);
            case "Status":
                return new Records.Status(bytes);
            case "Transfer":
                return new Transfer(bytes);
            case "ServerList":
                return new ServerList(bytes);
            case "Ticket":
                return new Records.Ticket(bytes);
            case "Receipt":
                return new Receipt(bytes);
            case "Participation":
                return new Participation(bytes);
            case "Signed":
                return new Signed(bytes);
            case "DecidedResult":
            case "FinalResult":
                Result result = new Result(bytes);
                boolean isFinal = values.get("type").equals("FinalResult");
                FormatException.require(result.isFinal() == isFinal, "the other kind of result");
                return result;
            default:
                throw new AssertionError("no decoder for " + values.get("type"));
        }
    }

    private void checkRecord() throws Exception {
        String type = values.get("type");
        boolean isCanonical = "1".equals(values.get("is_canonical"));
        if (type.equals("Vote") || type.equals("Confirmation")) {
            // A phone only encodes these two.
            FormatException.require(values.get("valid").equals("1"), "no decoder");
            if (isCanonical) {
                expectValue("encoded", type.equals("Vote") ? encodeVote() : encodeConfirmation());
            }
            return;
        }
        Object record = decodeRecord(getBytes("encoded"));
        for (String name : values.keySet()) {
            if (name.startsWith("signatures.")) {
                int signer = getInteger("signatures.0.signer");
                expectValue("signatures.0.value", ((Signed) record).signatures.get(signer));
            } else if (!name.matches("case|type|encoded|valid|is_canonical")) {
                expectValue(name, readField(record, name));
            }
        }
        if (isCanonical && record instanceof Task) {
            expectValue("encoded", ((Task) record).encode());
        } else if (isCanonical && record instanceof Transfer) {
            Transfer transfer = (Transfer) record;
            expectValue(
                    "encoded",
                    Transfer.encode(
                            transfer.baseRound, transfer.size, transfer.payloadDigest,
                            transfer.offset));
        }
    }

    private byte[] encodeVote() {
        Task task =
                new Task(
                        getInteger("task.probe_count"),
                        getInteger("task.class_count"),
                        values.get("task.task_digest"));
        return Records.encodeVote(
                getBytes("network_id"), getInteger("round_number"), getInteger("voter"),
                getBytes("vote_digest"), task, getReadyFileDigest());
    }

    private byte[] encodeConfirmation() {
        return Records.encodeConfirmation(
                getBytes("network_id"), getInteger("round_number"), getInteger("voter"),
                getBytes("decision_hash"), getReadyFileDigest());
    }

    private byte[] getReadyFileDigest() {
        String name = "ready_file_digest";
        return values.containsKey(name) ? getBytes(name) : new byte[0];
    }

    /** Resolves a path such as servers.0.public_key. */
    private static Object readField(Object record, String path) throws IllegalAccessException {
        Object value = record;
        for (String name : path.split("\\.")) {
            value =
                    value instanceof List
                            ? ((List<?>) value).get(Integer.parseInt(name))
                            : findField(value.getClass(), name).get(value);
        }
        return value;
    }

    private static Field findField(Class<?> type, String name) {
        for (Field field : type.getDeclaredFields()) {
            if (field.getName().equalsIgnoreCase(name.replace("_", ""))) {
                return field;
            }
        }
        return findField(type.getSuperclass(), name);
    }

    private void checkBody() throws FormatException {
        Body body = new Body(getBytes("encoded"), values.get("is_interrupted").equals("1"));
        String[] names = {null, "signed", null, "status", "transfer", "payload", "evidence"};
        for (int tag = 0; tag < names.length && values.get("valid").equals("1"); tag++) {
            expectValue(names[tag], body.sections.get(tag));
        }
        for (int index = 0; index < body.serverLists.size(); index++) {
            expectValue("server_lists." + index, body.serverLists.get(index));
        }
        expectValue("server_lists." + body.serverLists.size(), null);
    }

    private void checkPayload() throws IOException {
        Task task = new Task(getInteger("probe_count"), getInteger("class_count"), "");
        int[] base = null;
        if (!values.get("base").isEmpty()) {
            String[] classes = values.get("base").split(" ");
            base = Arrays.stream(classes).mapToInt(Integer::parseInt).toArray();
        }
        boolean hasExponents = values.get("has_exponents").equals("1");
        PayloadCodec.Content content =
                PayloadCodec.decodePayload(task, getBytes("payload"), base, hasExponents);
        expectValue("vector", Arrays.toString(content.vector).replaceAll("[\\[\\],]", ""));
        expectValue("vector_digest", Crypto.computeVectorDigest(content.vector));
        expectValue(
                "exponents_digest", hasExponents ? Crypto.computeHash(content.exponents) : null);
        byte[] payload = PayloadCodec.encodePayload(task, content, base);
        expectValue("inflated", PayloadCodec.inflatePayload(payload, task.probeCount));
    }

    private void checkExchange() throws FormatException {
        if (values.containsKey("server_list")) {
            visitList = getList("server_list");
        }
        Body body = new Body(getBytes("answer_body"), false);
        for (byte[] list : body.serverLists) {
            visitList = visitList.verifySuccessor(new Signed(list));
        }
        if (body.hasSection(Body.SIGNED)) {
            visitList.verifyCertificate(new Signed(body.getSection(Body.SIGNED)));
        }
    }

    private ServerList getList(String name) throws FormatException {
        return new ServerList(new Signed(getBytes(name)).statement);
    }

    private byte[] getBytes(String name) {
        return Crypto.parseHex(values.get(name));
    }

    private int getInteger(String name) {
        return Integer.parseInt(values.get(name));
    }

    private void expectValue(String name, Object actual) {
        Object text = actual instanceof byte[] ? formatHex((byte[]) actual) : actual;
        text = actual instanceof Boolean ? ((Boolean) actual ? "1" : "0") : text;
        expectEqual(name, values.get(name), text);
    }

    private void expectEqual(String name, Object expected, Object actual) {
        if (!String.valueOf(expected).equals(String.valueOf(actual))) {
            throw new AssertionError(
                    values.get("case") + ": " + name + " is " + actual + "; expected " + expected);
        }
    }
}
