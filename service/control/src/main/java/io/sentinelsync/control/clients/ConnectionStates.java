package io.sentinelsync.control.clients;

import io.sentinelsync.gateway.ClientObservation;

/** Explains the states of a client's connection to operators. */
public final class ConnectionStates {
    private ConnectionStates() {}

    /** Returns one or two sentences, or an empty text for a state of another release. */
    public static String explainState(String state) {
        return switch (state) {
            case ClientObservation.CURRENT -> "The client has the last checkpoint.";
            case ClientObservation.OFFLINE, "closed" -> "The client is not connected.";
            case ClientObservation.IN_TRANSIT ->
                "The gateway has sent data that has not arrived. The client's network is slow or has failed.";
            case ClientObservation.POSSIBLY_IN_TRANSIT ->
                "A download has left the gateway in the last two minutes. A proxy can still hold it for a client on a slow network.";
            case ClientObservation.WAITING_FOR_STREAM ->
                "The client has the last checkpoint that its gateway knows, but that is behind the source.";
            case "waiting_for_client" ->
                "The gateway has more data than the client has read. Its network is slow, or the app is suspended or busy.";
            case "connecting" -> "The gateway is admitting the connection.";
            case "waiting_for_checkpoint" -> "The stream has no checkpoint yet that this client may receive.";
            case "resolving_buckets", "loading_buckets" -> "The gateway is determining the client's buckets.";
            case "reading_storage" -> "The client is downloading from storage.";
            case "retrying_storage" -> "A storage read for this client has failed, and is repeated.";
            case "waiting_for_memory" -> "The gateway's buffers are full of other downloads.";
            case "throttled" -> "The user has exceeded the gateway's limit of work.";
            default -> "";
        };
    }
}
