package dev.mayfly.storage.s3;

import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks for an object on a disk that holds a witness, whichever disk each request reaches. S3 has
 * no condition on another object. But only a disk with the witness can copy it to a new name beside
 * the object, and one listing then shows both that copy and whether the object is there.
 */
record WitnessedLook(S3Transport transport) {
  boolean finds(String key, String witness) throws IOException {
    String copy = key + ".beside-" + S3Put.newMark();
    String source =
        UrlText.encode("/" + transport.settings.bucket() + "/" + witness).replace("%2F", "/");
    try {
      var _ = transport.call(new S3Request("PUT", copy).header("x-amz-copy-source", source));
    } catch (S3Exception e) {
      // The bundled store can't copy, whatever kind it is given, and needs no such proof.
      if (e.status() == 501) {
        return false;
      }
      throw e;
    }
    String page = transport.call(ListingPages.listing(key)).text();
    var _ = transport.call(new S3Request("DELETE", copy));
    List<String> listed = new ArrayList<>();
    for (String entry : Xml.all(page, "Contents")) {
      listed.add(ListingPages.key(entry, "Key", ListingPages.isUrlEncoded(page)));
    }
    if (!listed.contains(copy)) {
      throw new IOException("storage has answered from another disk");
    }
    return listed.contains(key);
  }
}
