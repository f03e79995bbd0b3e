# many-long-xmls-silence-a-host: a healthy host's report grew too long to send

**Fixed.** Found by an independent check of real VMs, by a model.

**How it showed.** 36 VMs with 1,000,000 bytes of XML each were evacuated at once. Every move was aborted because the host "went silent", again and again.

**Cause.** A report had the XML of every offered VM, and so exceeded the 32 MiB that a message may have. The orders to one destination could do the same.

**Fix.** A report has at most 8 MiB of XML. An XML keeps its place until its destination has connected, and then gives way to one that waits.
The leader likewise calls on a destination only while its unanswered orders have under 8 MiB of XML.

**Tests.** `many_long_xmls_silence_a_host` in tests/bugs, `RealVms.ADestinationIsSentOnlySoMuchXmlUntilItAnswers` and `OfferedDomains.AnXmlKeepsItsPlaceUntilItsDestinationHasConnected`.

**Cost.** Such VMs begin their moves about eight at a time. VMs with XML of a usual length never wait.
