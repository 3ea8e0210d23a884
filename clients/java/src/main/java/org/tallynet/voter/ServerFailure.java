package org.tallynet.voter;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** One server has not completed a request. It is unsigned, so it changes nothing that is stored. */
final class ServerFailure extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_TEXT_SIZE = 500;
    private static final int MAX_RETRY_AFTER_SECONDS = 3600;
    private static final List<String> PERMANENT_CODES =
            Arrays.asList(
                    "invalid_request", "wrong_network", "invalid_signature", "invalid_ticket",
                    "other_key", "revoked", "wrong_task", "other_result", "too_large",
                    "labels_lost", "other_list");

    final String code;
    final int retryAfterSeconds;

    ServerFailure(String code, String message) {
        this(code, message, 0);
    }

    private ServerFailure(String code, String message, int retryAfterSeconds) {
        super(code + ": " + message);
        this.code = code;
        this.retryAfterSeconds = retryAfterSeconds;
    }

    static ServerFailure parseError(int status, byte[] content, String retryAfter) {
        int size = Math.min(content.length, MAX_TEXT_SIZE);
        String text = new String(content, 0, size, StandardCharsets.UTF_8);
        String[] parts = text.replaceAll("\\p{Cntrl}", " ").split(": ", 2);
        boolean hasDelay = retryAfter != null && retryAfter.matches("[0-9]{1,9}");
        int delay = hasDelay ? Math.min(Integer.parseInt(retryAfter), MAX_RETRY_AFTER_SECONDS) : 0;
        return parts.length == 2 && parts[0].matches("[a-z_]+")
                ? new ServerFailure(parts[0], parts[1], delay)
                : new ServerFailure("unknown_error", "HTTP status " + status, delay);
    }

    boolean isPermanent() {
        return PERMANENT_CODES.contains(code);
    }
}
