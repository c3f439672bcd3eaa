package io.sentinelsync.integration;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The records that one release sends or stores as JSON, in a class loader of their own. */
final class ReleaseRecords implements AutoCloseable {
    private static final Pattern SERVICE_JAR = Pattern.compile("sentinel-sync-(?!bench|simulator|local|commands).*");

    /** These records' class literals have other uses, such as the name of a logger. */
    private static final Set<String> NON_JSON_NAMES =
            Set.of("MetadataFile", "VerificationKey", "Output", "SentinelChange");

    private static final Map<Class<?>, Object> SCALARS = Map.ofEntries(
            Map.entry(boolean.class, true),
            Map.entry(Boolean.class, true),
            Map.entry(byte.class, (byte) 1),
            Map.entry(int.class, 1),
            Map.entry(Integer.class, 1),
            Map.entry(long.class, 1L),
            Map.entry(Long.class, 1L),
            Map.entry(double.class, 1.0),
            Map.entry(Double.class, 1.0),
            Map.entry(String.class, "abcd"),
            Map.entry(URI.class, URI.create("http://localhost")),
            Map.entry(Instant.class, Instant.EPOCH),
            Map.entry(Duration.class, Duration.ofSeconds(1)));

    private final URLClassLoader loader;
    private final Map<String, Class<?>> typesByName = new TreeMap<>();

    /** Jackson needs the class literal of each type that it decodes, so the service's class literals include all root types. */
    ReleaseRecords(Path libraryDirectory) throws IOException, ClassNotFoundException {
        List<URL> jars = new ArrayList<>();
        List<URL> serviceJars = new ArrayList<>();
        try (var files = Files.newDirectoryStream(libraryDirectory, "*.jar")) {
            for (Path file : files) {
                jars.add(file.toUri().toURL());
                if (SERVICE_JAR.matcher(file.getFileName().toString()).matches()) {
                    serviceJars.add(file.toUri().toURL());
                }
            }
        }
        loader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        List<String> classNames = new ClassFileImporter()
                .importUrls(serviceJars).stream()
                        .flatMap(owner -> owner.getReferencedClassObjects().stream())
                        .map(literal -> literal.getValue().getBaseComponentType())
                        .filter(type -> type.isRecord() && !NON_JSON_NAMES.contains(type.getSimpleName()))
                        .map(JavaClass::getName)
                        .distinct()
                        .toList();
        for (String className : classNames) {
            typesByName.put(className, loader.loadClass(className));
        }
    }

    Collection<Class<?>> listTypes() {
        return typesByName.values();
    }

    /** Returns this release's versions of {@code type}, which may have moved to another package or outer class. */
    List<Class<?>> findVersions(Class<?> type, ReleaseRecords owner) {
        if (typesByName.containsKey(type.getName())) {
            return List.of(typesByName.get(type.getName()));
        }
        return typesByName.values().stream()
                .filter(candidate -> candidate.getSimpleName().equals(type.getSimpleName()))
                .filter(candidate -> !owner.typesByName.containsKey(candidate.getName()))
                .toList();
    }

    /** Returns the JSON of an instance in which no field is null and no collection is empty. */
    String encodeSample(Class<?> type) throws ReflectiveOperationException {
        Object mapper = getMapper();
        return (String) mapper.getClass()
                .getMethod("writeValueAsString", Object.class)
                .invoke(mapper, createSample(type, Set.of()));
    }

    /** Decodes {@code json}, and returns the paths of the fields that are null although they are not {@code @Nullable}. */
    List<String> listMissingFields(String json, Class<?> type) throws ReflectiveOperationException {
        Object mapper = getMapper();
        Object decoded = mapper.getClass()
                .getMethod("readValue", String.class, Class.class)
                .invoke(mapper, json, type);
        List<String> paths = new ArrayList<>();
        collectMissingFields(decoded, type.getSimpleName(), paths);
        return paths;
    }

    @Override
    public void close() throws IOException {
        loader.close();
    }

    private Object getMapper() throws ReflectiveOperationException {
        return loader.loadClass("io.sentinelsync.core.Json").getField("MAPPER").get(null);
    }

    private static void collectMissingFields(Object value, String path, List<String> paths)
            throws ReflectiveOperationException {
        if (value instanceof Map<?, ?> map) {
            collectMissingFields(map.values(), path, paths);
        } else if (value instanceof Collection<?> elements) {
            for (Object element : elements) {
                collectMissingFields(element, path, paths);
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                Method accessor = component.getAccessor();
                accessor.setAccessible(true);
                Object field = accessor.invoke(value);
                if (field != null) {
                    collectMissingFields(field, path + "." + component.getName(), paths);
                } else if (!isNullable(component)) {
                    paths.add(path + "." + component.getName());
                }
            }
        }
    }

    private static boolean isNullable(RecordComponent component) {
        return Arrays.stream(component.getAnnotatedType().getAnnotations())
                .anyMatch(annotation ->
                        annotation.annotationType().getSimpleName().equals("Nullable"));
    }

    /** Leaves a nullable field null if its type is among {@code enclosingRecords}, which ends a recursion. */
    private static Object createSample(Type type, Set<Class<?>> enclosingRecords) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) {
            Object first = createSample(generic.getActualTypeArguments()[0], enclosingRecords);
            Class<?> container = (Class<?>) generic.getRawType();
            if (Map.class.isAssignableFrom(container)) {
                Map<Object, Object> map =
                        Map.of(first, createSample(generic.getActualTypeArguments()[1], enclosingRecords));
                return container == Map.class ? map : new TreeMap<>(map);
            }
            return container == Set.class ? Set.of(first) : List.of(first);
        }
        Class<?> rawType = (Class<?>) type;
        if (SCALARS.containsKey(rawType)) {
            return SCALARS.get(rawType);
        }
        if (rawType.isEnum()) {
            return rawType.getEnumConstants()[0];
        }
        if (rawType.isArray()) {
            Object array = Array.newInstance(rawType.getComponentType(), 1);
            Array.set(array, 0, createSample(rawType.getComponentType(), enclosingRecords));
            return array;
        }
        if (rawType.getSimpleName().equals("JsonNode")) {
            return rawType.getClassLoader()
                    .loadClass(TextNode.class.getName())
                    .getMethod("valueOf", String.class)
                    .invoke(null, "abcd");
        }
        if (!rawType.isRecord()) {
            throw new InstantiationException("There is no sample of type=" + rawType.getName());
        }
        RecordComponent[] components = rawType.getRecordComponents();
        Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            RecordComponent component = components[index];
            if (component.getName().equals("requiredClaim")) {
                arguments[index] = "name=value";
            } else if (!isNullable(component) || !enclosingRecords.contains(component.getType())) {
                arguments[index] =
                        createSample(component.getGenericType(), Sets.union(enclosingRecords, Set.of(rawType)));
            }
        }
        Constructor<?> constructor = rawType.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }
}
