package io.sentinelsync.bench.command;

import io.sentinelsync.core.Address;
import picocli.CommandLine.ITypeConverter;

/** Parses an option of the form {@code host:port}. */
final class AddressConverter implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
        return Address.parse(text);
    }
}
