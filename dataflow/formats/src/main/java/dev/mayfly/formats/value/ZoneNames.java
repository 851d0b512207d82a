package dev.mayfly.formats.value;

import dev.mayfly.formats.TableOptions;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Replaces the name of a time zone with its offset. The JDK would take a name for some region that
 * uses it, and apply that region's summer time: EST in July would be an hour out, and BST ten.
 */
final class ZoneNames {
  /** Names with several common meanings, such as CST, IST and AST, are left out on purpose. */
  private static final String KNOWN =
      """
      UTC=Z,UT=Z,GMT=Z,WET=Z,WEST=+01,BST=+01,CET=+01,CEST=+02,EET=+02,EEST=+03,MSK=+03,\
      WAT=+01,CAT=+02,SAST=+02,EAT=+03,PKT=+05,ICT=+07,WIB=+07,HKT=+08,SGT=+08,JST=+09,KST=+09,\
      AWST=+08,ACST=+09:30,ACDT=+10:30,AEST=+10,AEDT=+11,NZST=+12,NZDT=+13,BRT=-03,ADT=-03,\
      EDT=-04,EST=-05,CDT=-05,MDT=-06,MST=-07,PDT=-07,PST=-08,AKDT=-08,AKST=-09,HST=-10,\
      Coordinated Universal Time=Z,Greenwich Mean Time=Z,British Summer Time=+01,\
      Central European Standard Time=+01,Central European Summer Time=+02,\
      India Standard Time=+05:30,China Standard Time=+08,Japan Standard Time=+09,\
      Eastern Daylight Time=-04,Eastern Standard Time=-05,Central Daylight Time=-05,\
      Central Standard Time=-06,Mountain Daylight Time=-06,Mountain Standard Time=-07,\
      Pacific Daylight Time=-07,Pacific Standard Time=-08\
      """;

  /** A literal in quotes, or the letters for a zone's name or id. */
  private static final Pattern ZONE_LETTERS = Pattern.compile("'[^']*'|([zvV]+)");

  private final Map<String, String> zones = new HashMap<>(TableOptions.parseZones(KNOWN));
  private final Pattern names;

  ZoneNames(Map<String, String> given) {
    zones.putAll(given);
    String any = zones.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|"));
    // A name in GMT+2, Etc/UTC or EST5EDT is only part of the zone.
    names = Pattern.compile("(?i)(?<![a-z/])(?<!ST\\d)(?:" + any + ")(?![a-z0-9/+-])");
  }

  static boolean areIn(String pattern) {
    return ZONE_LETTERS.matcher(pattern).results().anyMatch(each -> each.group(1) != null);
  }

  /** Returns a pattern that takes only an offset or a region where this one takes a name. */
  static String withoutNames(String pattern) {
    return ZONE_LETTERS.matcher(pattern).replaceAll(each -> each.group(1) == null ? "$0" : "VV");
  }

  String replaceIn(String text) {
    return names
        .matcher(text)
        .replaceAll(
            name -> Matcher.quoteReplacement(zones.get(name.group().toUpperCase(Locale.ROOT))));
  }
}
