# Standard options of the source URI stopped the node

- **Found by** two independent model testers.
- **Symptom.** `compressors=snappy` ended the node with `NoClassDefFoundError`, and `maxPoolSize=0` with `IllegalStateException`.
- **Cause.** The release has no Snappy library. The driver compares a maximum of 0, which means no limit, with the write client's minimum of 1.
- **Fix.** `ClientSettings` omits `snappy` and replaces 0 with the largest integer. Any other value that the driver's settings reject gives `SOURCE_SETTINGS_INVALID`.
- **Tests.** All seven cases of `UriOptionsIT` failed without the fix. The tester's case passed, in one run.
- **Cost.** A URI that names only `snappy` gets no compression.
