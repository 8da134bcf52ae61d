/** Sizes replies, and encodes them in bounded slices. */
package io.rejoindb.records.reply;
