# libvirt-creation-changes-the-definition: a new VM's definition lacked its optional disks, and parts of its `<metadata>`

**Fixed.**

**Found by.** An independent check of real VMs, by a model.

**How it showed.** A disk with `startupPolicy='optional'` that was absent at `ferry vm create` was missing from the definition, and so was such a CD's source. Comments, and text that is only white space, were missing from `<metadata>`.

**Cause.** The definition is made from the live XML, from which libvirt has dropped such disks. Ferry's parser dropped comments and white space everywhere, at each move and enrolment too.

**Fix.** Those disks are put back from the XML that was given. One parser keeps the whole of each element in `<metadata>`. A domain's digest still leaves those parts out, so that hosts of 0.4 agree with it.

**Test.** `creation_changes_the_definition`, in both forms, failed before the fix. `domain_xml_test` covers a description and its digest.

**Cost.** An XML that has `<metadata>` is parsed twice. A host of 0.4 still drops those parts.
