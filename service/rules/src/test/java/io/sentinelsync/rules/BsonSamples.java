package io.sentinelsync.rules;

import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonValue;

/** Values of every BSON type, many of which convert to equal or adjacent SQL values. */
public final class BsonSamples {
    public static final List<BsonValue> VALUES = List.copyOf(BsonArray.parse("""
            [-1, 0, 1, 9, 10, 15, 20, 21, 10.0, 9.5, 19.5, -0.0, 1e30, {$numberLong:'10'}, 9007199254740993, 9007199254740992.0,
             {$numberDouble:'NaN'}, {$numberDouble:'Infinity'}, {$numberDouble:'-Infinity'},
             {$numberDecimal:'1'}, {$numberDecimal:'15'}, {$numberDecimal:'30'}, {$numberDecimal:'NaN'},
             true, false, null, {$undefined:true}, {$minKey:1}, {$maxKey:1}, '', 'a', 'A', '15', {$symbol:'a'},
             [], [1], [15], [30], [1, 30], ['a'], [null], [[15]], {}, {a:15},
             {$timestamp:{t:0,i:1}}, {$timestamp:{t:0,i:15}}, {$timestamp:{t:1,i:0}}, {$date:15},
             {$oid:'0123456789abcdef01234567'}, {$uuid:'550e8400-e29b-41d4-a716-446655440000'},
             {$binary:{base64:'YQ==',subType:'00'}}, {$regularExpression:{pattern:'a',options:''}},
             {$code:'a'}, {$code:'a',$scope:{b:1}}, {$dbPointer:{'$ref':'c','$id':{'$oid':'0123456789abcdef01234567'}}}]
            """));

    private BsonSamples() {}
}
